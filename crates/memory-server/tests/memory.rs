//! The memory that a server takes beside its region. It counts this whole process's, so it has one test.

mod client;

use std::alloc::{GlobalAlloc, Layout, System};
use std::io::{self, Read, Write};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use client::{Client, node, request};
use hotshard_memory_server::{Config, Server};
use hotshard_wire::frame::PREFIX;
use hotshard_wire::region::FIRST_EXTENT;
use hotshard_wire::verb::Verb;

struct Counting;

#[global_allocator]
static ALLOCATOR: Counting = Counting;
static TAKEN: AtomicUsize = AtomicUsize::new(0);
static MOST: AtomicUsize = AtomicUsize::new(0);

// SAFETY: it passes every call on to the system's allocator.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        MOST.fetch_max(TAKEN.fetch_add(layout.size(), Relaxed) + layout.size(), Relaxed);
        // SAFETY: the caller's duties are the same.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, place: *mut u8, layout: Layout) {
        TAKEN.fetch_sub(layout.size(), Relaxed);
        // SAFETY: the caller's duties are the same.
        unsafe { System.dealloc(place, layout) }
    }
}

#[test]
fn a_node_that_falls_behind_costs_about_one_reply_and_only_meanwhile() {
    const NODES: usize = 12;
    const READS: usize = 24;
    const VALUE: usize = 500_000;
    const SPARE_BUFFERS: usize = 5 << 20;
    let config = Config::new(([127, 0, 0, 1], 0).into(), 4 << 20);
    let server = Server::bind(config).unwrap().spawn().unwrap();
    let connect = |nth| Client::connect(server.address(), node(nth as u64), None).unwrap();
    let mut clients = Vec::from_iter((1..=NODES).map(connect));
    let reads = request(&[Verb::Read { offset: FIRST_EXTENT, length: VALUE as u32 }]).repeat(READS);
    clients.iter_mut().for_each(|client| client.stream.write_all(&reads).unwrap());
    // They take one reply each in turn, so all are behind and none is silent for long.
    for nth in 0..READS * NODES {
        let mut reply = (&clients[nth % NODES].stream).take((PREFIX + 1 + VALUE) as u64);
        assert!(io::copy(&mut reply, &mut io::sink()).unwrap() > VALUE as u64);
    }
    assert!(clients.iter_mut().all(|client| client.call(&[]).is_ok()));
    let [most, left] = [&MOST, &TAKEN].map(|bytes| bytes.load(Relaxed));
    assert!(most < 2 * NODES * VALUE + SPARE_BUFFERS && left < SPARE_BUFFERS, "{most}, {left}");
}
