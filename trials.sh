#!/bin/bash
# Runs the nth group of trials. X_OLD=1 counts the whole index anew, as before the relisting.
n=$(($(cat /tmp/n 2>/dev/null || echo 0) + 1)); echo $n >/tmp/n
cd "$(dirname "$0")"; H=${H:-$PWD/target/release/hotshard}
row='def r: (. // -1) * 100 | round / 100; .runs[] | "\(.rate/1e6)M done \(.completed_share|r) p99 \(.p99_ms|r) upd \(.update_p50_ms|r) \(.update_p99_ms|r) cpu \(.cpu.cores_used|r) rel \(.nodes.counters | .relocations/(.writes+1)|r) wk \(.nodes.counters.pages_walked) used \(.pool.used_share|r) freed \(.pool.segments_cleaned) pooled \(.pool.shards_pooled) failed \(.failed_updates)/\(.nodes.counters.writes) unk \(.unknown_updates) wrong \(.wrong_answers) fa \(.failed_auctions)" + if .kill then " first2 miss \(.kill.at_first.missed_share) fu \(.kill.at_first.failed_updates) later miss \(.kill.in_repair.missed_share) repair \(.kill.repair.done_share|r) \(.kill.repair.ended_after_s)" else "" end'
b() { echo "# old=$1 $2"; X_OLD=$1 timeout 60 $H bench "${@:2}" --even-memory --warm-up 1 --json 2>/tmp/err | jq -r "$row" | grep . || tail -2 /tmp/err; }
T="tw.toml --nodes 10 --memory-servers 10 --keys ${K:-24M} --node-memory 150MB --rate ${R:-1.5M} --duration 12 --kill-at 3 --ageing 2"
Y='ycsb-a --nodes 10 --memory-servers 3 --cores 24 --keys 4M --rates 1M,1M --duration 3 --ageing 1'
F='auction --nodes 40 --memory-servers 12 --keys 20M --rate 4M --duration 8 --ageing 3 --tight-deadline --kill-at 2'
case $n in
1|2|3) for o in 1 0; do b $o $T; done; for o in 1 0; do b $o $Y; done;;
4) for o in 0 1; do b $o $F; done;;
5) b 0 $F;;
0) b 0 $T;;
esac
