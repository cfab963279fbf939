//! Every link in the repository leads somewhere, and every entry of the journal can be found.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};

use pulldown_cmark::{Event, Options, Parser, Tag, TagEnd};

#[derive(Debug, Default)]
struct Page {
    /// Those that stay in the repository.
    links: Vec<String>,
    anchors: BTreeSet<String>,
}

impl Page {
    fn parse(text: &str) -> Self {
        let (mut page, mut heading) = (Self::default(), String::new());
        for event in Parser::new_ext(text, Options::ENABLE_TABLES) {
            match event {
                Event::Start(Tag::Link { dest_url, .. } | Tag::Image { dest_url, .. })
                    if !dest_url.contains("://") =>
                {
                    page.links.push(dest_url.into_string());
                }
                Event::Start(Tag::Heading { .. }) => heading.clear(),
                Event::Text(words) | Event::Code(words) => heading += &words,
                Event::End(TagEnd::Heading(_)) => page.add_anchor(&heading),
                _ => {}
            }
        }
        page
    }

    /// Names it as GitHub does, with a number after a name that is taken.
    fn add_anchor(&mut self, heading: &str) {
        let mut name = heading.to_lowercase().replace(' ', "-");
        name.retain(|it| it.is_alphanumeric() || "-_".contains(it));
        let mut names = [name.clone()].into_iter().chain((1..).map(|nth| format!("{name}-{nth}")));
        self.anchors.extend(names.find(|it| !self.anchors.contains(it)));
    }
}

fn top() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").canonicalize().unwrap()
}

/// The text files that git does not ignore, whether they are committed yet or not.
fn texts() -> BTreeMap<PathBuf, String> {
    let mut walk = ignore::WalkBuilder::new(top());
    walk.require_git(false).hidden(false).filter_entry(|entry| entry.file_name() != ".git");
    let paths = walk.build().map(|entry| entry.unwrap().into_path());
    paths.filter_map(|path| fs::read_to_string(&path).ok().map(|text| (path, text))).collect()
}

fn pages() -> BTreeMap<PathBuf, Page> {
    let texts = texts().into_iter().filter(|(path, _)| path.extension() == Some("md".as_ref()));
    let pages = BTreeMap::from_iter(texts.map(|(path, text)| (path, Page::parse(&text))));
    assert!(pages.contains_key(&top().join("journal/README.md")));
    pages
}

/// The file that a link on the page `from` leads to, if it exists, and the anchor in it.
fn follow<'a>(from: &Path, link: &'a str) -> Option<(PathBuf, &'a str)> {
    let (file, anchor) = link.split_once('#').unwrap_or((link, ""));
    let file = if file.is_empty() { from.to_owned() } else { from.with_file_name(file) };
    Some((file.canonicalize().ok().filter(|it| it.starts_with(top()))?, anchor))
}

#[track_caller]
fn assert_none(what: &str, found: impl Iterator<Item = String>) {
    let found = Vec::from_iter(found);
    assert!(found.is_empty(), "{what}:\n{}", found.join("\n"));
}

#[test]
fn every_link_leads_to_a_file_and_to_a_heading_in_it() {
    let pages = pages();
    let resolves = |from, link| {
        follow(from, link).is_some_and(|(file, anchor)| {
            anchor.is_empty() || pages.get(&file).is_some_and(|it| it.anchors.contains(anchor))
        })
    };
    let links = pages.iter().flat_map(|(path, page)| page.links.iter().map(move |it| (path, it)));
    let broken = links.filter(|(from, link)| !resolves(from, link));
    assert_none("broken links", broken.map(|(from, link)| format!("{}: {link}", from.display())));
}

#[test]
fn every_entry_of_the_journal_is_in_its_folders_index_and_every_index_on_the_front_page() {
    let (pages, journal) = (pages(), top().join("journal"));
    let front = journal.join("README.md");
    let is_listed = |path: &PathBuf| {
        let is_index = path.ends_with("README.md");
        let index = if is_index { front.clone() } else { path.with_file_name("README.md") };
        let mut links = pages.get(&index).into_iter().flat_map(|page| &page.links);
        (is_index || index != front)
            && links.any(|link| follow(&index, link).is_some_and(|(file, _)| file == *path))
    };
    let entries = pages.keys().filter(|&path| path.starts_with(&journal) && *path != front);
    let lost = entries.filter(|path| !is_listed(path)).map(|path| path.display().to_string());
    assert_none(
        "not in the README.md of a subsystem's folder, or an index that is not linked",
        lost,
    );
}

/// A merge keeps both versions of a row that two changes have edited.
#[test]
fn each_entry_has_one_row_which_says_whether_it_is_replaced() {
    let texts = texts();
    let is_amiss = |(path, text): &(&PathBuf, &String)| {
        let start = format!("| [{}](", path.file_stem().unwrap().display());
        let index = texts.get(&path.with_file_name("README.md")).map_or("", String::as_str);
        let rows = Vec::from_iter(index.lines().filter(|row| row.starts_with(&start)));
        let says_so = |line: &str| line.to_lowercase().contains("replaced by [");
        let is_replaced = text.lines().any(|line| line.starts_with('>') && says_so(line));
        rows.len() > 1 || rows.iter().any(|row| says_so(row) != is_replaced)
    };
    let entries = texts.iter().filter(|(path, _)| path.starts_with(top().join("journal")));
    assert_none("rows amiss", entries.filter(is_amiss).map(|(path, _)| path.display().to_string()));
}

#[test]
fn every_entry_that_code_names_exists() {
    let mut missing = Vec::new();
    for (path, text) in texts().iter().filter(|(path, _)| !path.starts_with(top().join("journal")))
    {
        let words = text.split(|it: char| !it.is_alphanumeric() && !"/-_.".contains(it));
        let named = words.map(|it| it.trim_end_matches('.')).filter(|it| it.ends_with(".md"));
        let gone = named.filter(|it| it.starts_with("journal/") && !top().join(it).exists());
        missing.extend(gone.map(|name| format!("{}: {name}", path.display())));
    }
    assert_none("no such entry", missing.into_iter());
}
