H=guided/x86_64-unknown-linux-gnu/release/hotshard
P=llvm/bin/llvm-profdata
train() { n=$1; shift; s=$SECONDS; LLVM_PROFILE_FILE=$PWD/counts/%p%c.profraw $H bench "$@" >/dev/null 2>$n.log; echo "$n rc $? $((SECONDS-s)) s: $(tail -1 $n.log | cut -c1-110)"; $P merge -o $n.prof counts; rm -r counts; }
short=(--keys 500k --ageing 1 --warm-up 0 --duration 4)
train o1 auction "${short[@]}" --nodes 3 --stewards 3 --node-cores 1 --rate 1.5M
train n1 auction "${short[@]}" --nodes 14 --memory-servers 10 --even-memory --rate 1M
train n2 auction-ids "${short[@]}" --caller tokio --secret --rate 300k
train n3 storm "${short[@]}" --nodes 4 --least-changes 0 --rate 1M
train x2 storm "${short[@]}" --nodes 4 --rate 1M
train o3 auction "${short[@]}" --via redis --nodes 2 --stewards 2 --node-cores 1 --rate 1M
train o4 ycsb-a "${short[@]}" --via redis --rate 100k
train o5 steady "${short[@]}" --policy pooled --memory-servers 4 --rate 200k --kill-at 1
train o6 operations --sizes 375,10KB --batches 1,20 --each-ms 20
train full auction --keys 4M --nodes 40 --memory-servers 12 --even-memory --rate 1M --duration 20 --ageing 2
train tok auction --keys 2M --nodes 10 --memory-servers 3 --even-memory --rate 1M --duration 15 --ageing 1 --caller tokio
