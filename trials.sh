#!/bin/bash
# Runs the nth group of trials with the build in this folder. They alternate between two builds.
n=$(($(cat /tmp/n 2>/dev/null || echo 0) + 1)); echo $n >/tmp/n; round=$(((n + 1) / 2))
H=$PWD/target/release/hotshard
printf 'name="puts"\nupdates_per_lookup=20.0\n[batch]\nbudgets=0\nfeatures=1\n[data]\nfeature_bytes=375\nsigma=0.6\n' >/tmp/puts.toml
Q='--nodes 10 --memory-servers 3 --cores 24 --even-memory --keys 4M'
ONE='--least-changes 1000000000'
row='def r: . * 100 | round / 100; .runs[] | "\(.rate/1e6)M \(.completed_share|r) p \(.p50_ms|r) \(.p99_ms|r) u \(.update_p50_ms|r) \(.update_p99_ms|r) c \(.cpu.cores_used|r) n \(.cpu.by_kind.nodes|r) s \(.cpu.by_kind.stewards//0|r) m \(.cpu.by_kind.memory_servers|r) T \(.nodes.period_ms//0|r) rel \(.nodes.counters | .relocations/(.writes+1)|r) rs \(.nodes.counters.reshapes) pl \(.pool.shards_pooled) wk \(.nodes.counters.pages_walked) w \(.wrong_answers)"'
b() { echo "# $1"; timeout 40 $H bench "$2" --rates "$3" --duration 2 --warm-up 1 $([[ $* == *ageing* ]] || echo --ageing 1) --json "${@:4}" 2>/dev/null | jq -r "$row"; }
P='--nodes 4 --stewards 4 --memory-servers 3 --gather-us 2000 --keys 4M --node-memory 200MB'
closed() {
    $H up --dir /tmp/up$n >/dev/null 2>&1 & up=$!
    for _ in {1..50}; do [[ $(valkey-cli -p 7379 set a b 2>&1) == OK ]] && break; sleep 0.2; done; sleep 1
    for flags in '-c 8 -n 30000' '-c 50 -n 100000' '-c 50 -P 16 -n 500000'; do
        echo "$flags" $(timeout 8 valkey-benchmark -p 7379 -r 100000 -d 375 -t set,get --csv $flags 2>/dev/null | tail -2 | cut -d, -f1,2,5 | tr -d '"')
    done
    kill $up; wait $up
}
case $round in
1|2|3)
    b fixed auction 5M $Q --gather-us 600 $ONE
    b port auction 3M,4M,6M $Q --via redis
    b portfull auction 5M,6M --keys 5M --generators 40 --nodes 14 --even-memory --memory-servers 4 --server-cores 4 --gather-us 1000 --via redis
    ((round > 1)) || closed;;
4) b ya ycsb-a 0.75M,1M $Q; b yafixed ycsb-a 1M $Q --gather-us 600 $ONE --policy static
   b tokio auction 4M $Q --gather-us 600 $ONE --caller tokio; closed;;
5) if ((n % 2)); then
       b puts /tmp/puts.toml 10k,40k $P --memory 8GiB --ageing 0; b cleaning /tmp/puts.toml 10k,30k $P --ageing 3
   else
       b one ycsb-a 1M $Q $ONE; b static ycsb-a 1M $Q --policy static; b index ycsb-a 1M $Q --node-memory 60MB
       b roomy ycsb-a 1M $Q --memory 4GiB --ageing 0
   fi;;
esac
