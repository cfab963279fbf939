#!/bin/bash
# Runs the nth group of trials with the build in this folder. EXP has the experiment's switches.
n=$(($(cat /tmp/n 2>/dev/null || echo 0) + 1)); echo $n >/tmp/n
H=$PWD/../candidate/target/release/hotshard
Q='--nodes 10 --memory-servers 3 --cores 24 --even-memory --keys 4M'
row='def r: . * 100 | round / 100; "load \(.settings.load_seconds.last|r)", (.runs[] | "\(.rate/1e6)M \(.completed_share|r) p \(.p99_ms|r) u \(.update_p50_ms|r) \(.update_p99_ms|r) c \(.cpu.cores_used|r) T \(.nodes.period_ms//0|r) rel \(.nodes.counters | .relocations/(.writes+1)|r) rs \(.nodes.counters.reshapes) wk \(.nodes.counters.pages_walked) used \(.pool.used_share|r) f \(.failed_updates) w \(.wrong_answers)")'
b() {
    echo "# $1 $2 ${*:4}"; rm -f /tmp/passes
    EXP=$(($1 + 64)) timeout 40 $H bench "$2" --rates "$3" --duration 3 --warm-up 1 --ageing 1 --json $Q "${@:4}" 2>/dev/null | jq -r "$row"
    tail -200 /tmp/passes | awk '$14 > 0 {n++; w += $4 == "true"; t += $6; k += $8; l += $10; p += $12; r += $14} END {if (n) printf "passes %d walks %d took %d walked %d lasts %d pages %d recs %d\n", n, w, t/n, k/n, l/n, p/n, r/n}'
}
Y='ycsb-a 1M,1M'
case $n in
1) for e in 4099 8195; do b $e $Y; done;;
2) for e in 8203 12299; do b $e $Y; done; tail -6 /tmp/passes;;
3) for e in 0 4107; do b $e $Y; done;;
4) for e in 0 8203; do b $e ycsb-a 0.5M,0.75M; done;;
esac
