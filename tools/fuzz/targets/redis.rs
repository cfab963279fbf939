#![cfg_attr(fuzzing, no_main)]

hotshard_fuzz::target!(hotshard_fuzz::redis::commands);
