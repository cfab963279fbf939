# Coordinators with emptied folders stayed newcomers, and then stopped all reads

Date: 2027-01-07

## Who found it, and how it showed

A tester of the core killed one of two memory servers, and had two coordinators come back with empty folders, 5 s apart. The second never served, and a plain restart of the first stopped every read.
No release had this.

## The cause

An empty folder made a coordinator a newcomer until it had marked more than half of the servers, which one of two never is. Two newcomers then looked like a replaced majority.

## The fix

The mark is there to shut out a predecessor that may still run. One that comes back at the socket where it last served has none, so it is no newcomer, whatever its folder (`Arrivals::of`).
A majority of such folders is still [compared with the stamps](takeover-with-a-stale-log.md) of the servers that answer. An address [later proved too little](same-address-two-majorities.md).

## The test

`stamps::folders_that_are_lost_in_place_need_no_second_server`.

## What is left

Two that move to new sockets while half of the pool is dead still wait until those servers are back or removed. Their predecessors could go on with that half.
