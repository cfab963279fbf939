//! Coordinators that know each other by names, with a resolver that is slow.

use std::ffi::{CStr, c_char, c_int, c_void};
use std::time::Duration;
use std::{mem, thread};

use libc::addrinfo;

use crate::faults::holds;
use crate::group::{Group, Launch};
use crate::node::Witness;

const SLOW_NAME: &CStr = c"slow.test";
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
        mem::transmute::<*mut c_void, Lookup>(real)(host, service, hints, found)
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
