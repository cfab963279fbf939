//! Coordinators that are known by names, which are slow to resolve, have several addresses, or move.

use std::ffi::{CStr, c_char, c_int, c_void};
use std::net::{SocketAddr, TcpStream};
use std::time::Duration;
use std::{mem, thread};

use hotshard_client::{Config, Store};
use hotshard_coordinator::admin::Client;
use hotshard_format::ids::MapVersion;
use hotshard_map::{Renewal, ToCoordinator};
use hotshard_wire::Role;
use libc::addrinfo;
use socket2::{Domain, Socket, Type};

use crate::admin::with_servers;
use crate::faults::holds;
use crate::group::{Group, Launch, eventually};
use crate::node::{Link, Witness};

const SLOW_NAME: &CStr = c"slow.test";
/// It leads to 127.0.0.2, and then to 127.0.0.1.
const DOUBLE_NAME: &CStr = c"double.test";
pub const MOVABLE_NAME: &CStr = c"movable.test";

type Lookup = unsafe extern "C" fn(
    *const c_char,
    *const c_char,
    *const addrinfo,
    *mut *mut addrinfo,
) -> c_int;

/// Takes the place of the C library's in this program, and so in the coordinators that it starts.
#[unsafe(no_mangle)]
unsafe extern "C" fn getaddrinfo(
    mut host: *const c_char,
    service: *const c_char,
    hints: *const addrinfo,
    found: *mut *mut addrinfo,
) -> c_int {
    // SAFETY: The standard library always gives a host, and the C library's function has this type.
    unsafe {
        if CStr::from_ptr(host) == SLOW_NAME {
            thread::sleep(Duration::from_secs(1));
            host = c"127.0.0.1".as_ptr();
        } else if CStr::from_ptr(host) == MOVABLE_NAME {
            host = if holds("misled") { c"127.0.0.2" } else { c"127.0.0.1" }.as_ptr();
        }
        let real = libc::dlsym(libc::RTLD_NEXT, c"getaddrinfo".as_ptr());
        let real = mem::transmute::<*mut c_void, Lookup>(real);
        if CStr::from_ptr(host) == DOUBLE_NAME {
            assert_eq!(real(c"127.0.0.2".as_ptr(), service, hints, found), 0);
            return real(c"127.0.0.1".as_ptr(), service, hints, &raw mut (**found).ai_next);
        }
        real(host, service, hints, found)
    }
}

#[test]
fn a_resolver_that_takes_a_second_stops_no_start_and_no_election() {
    let (mut group, mut witness) = (Group::new(3), Witness::default());
    for id in 0..3 {
        let mut coordinators = group.addresses.clone();
        for other in (0..3).filter(|other| *other != id) {
            coordinators[other] =
                coordinators[other].replace("127.0.0.1", SLOW_NAME.to_str().unwrap());
        }
        group.processes[id] = Some(Launch { coordinators, ..group.launch(id) }.spawn());
    }
    group.all_serve();
    witness.commit(&group);
    group.kill(group.leader());
    witness.commit(&group);
}

/// Runs `test` with a name for a coordinator whose first address drops every packet.
fn with_a_silent_first_address(test: impl FnOnce(&Group, String)) {
    let group = Group::serving(1);
    let port = group.addresses[0].parse::<SocketAddr>().unwrap().port();
    let first = SocketAddr::from(([127, 0, 0, 2], port));
    let full = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
    full.set_reuse_address(true).unwrap();
    full.bind(&first.into()).and_then(|()| full.listen(0)).unwrap();
    let _fills_the_backlog = TcpStream::connect(first).unwrap();
    test(&group, format!("{}:{port}", DOUBLE_NAME.to_str().unwrap()));
}

#[test]
fn an_operator_gets_past_an_address_that_never_answers() {
    with_a_silent_first_address(|_, name| {
        let client = Client::new(vec![name], None);
        eventually("it answers", || client.status().ok());
    });
}

#[test]
fn a_node_gets_past_an_address_that_never_answers() {
    with_a_silent_first_address(|group, name| {
        let _node = Store::join(Config::new([name])).unwrap();
        eventually("it has a link", || (group.health(0).node_links > 0).then_some(()));
    });
}

#[test]
fn a_coordinator_in_doubt_makes_its_nodes_dial_again() {
    let (mut group, servers) = with_servers(3);
    eventually("it knows the pool", || (group.view(0).status.memory_servers == 2).then_some(()));
    (1..3).for_each(|id| group.kill(id));
    drop(servers);
    let renewal =
        ToCoordinator::Renew(Renewal { have: MapVersion(u64::MAX), ..Renewal::default() });
    let mut link = eventually("it answers", || Link::dial(&group.addresses[0], Role::Node).ok());
    eventually("it closes the link", || link.send(&renewal).and_then(|()| link.frame()).err());
}
