#![cfg_attr(fuzzing, no_main)]

hotshard_fuzz::target!(hotshard_fuzz::wire::coordinator);
