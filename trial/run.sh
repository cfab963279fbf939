#!/bin/bash
# Each call runs the next group of trials. The commit to compare with is built in ../start.
n=$(cat /tmp/nth 2>/dev/null || echo 0); echo $((n+1)) > /tmp/nth
H=target/release/hotshard; B=../start/$H; D=trial/drive.py
full="auction --nodes 40 --memory-servers 12 --cores 32 --even-memory --keys 20M"
slice="auction --nodes 26 --memory-servers 2 --even-memory --cadence-us 100 --keys 4M"
quarter="auction --nodes 10 --memory-servers 3 --cores 24 --keys 6M"
case $n in
0) $D $H "$full" 2 6M: 6M:norest=1 6M:wait=5 6M:wait=2 6M:noown=1 6M:pf=16 6M:pf=6,cf=5 6M:nofollow=1 6M:nopost=1,nolooks=1 6M:patient=1 ;;
1) $D $B "$full" 2 0.3M: 2M: 6M: 7.5M: 9M: ;;
2) $D $H "$full" 2 0.3M: 0.3M:norest=1 2M: 2M:norest=1 7.5M: 7.5M:norest=1 7.5M:pf=5,cf=4 7.5M:full=128 9M: 9M:pf=5,cf=4,full=128 ;;
3) $D $H "$slice" 2 3M: 3M:norest=1 3M:norest=1,idle=3 3M:norest=1,nopost=1 3M:norest=1,nofollow=1 4.17M: 4.17M:norest=1 4.17M:norest=1,full=96; $D $B "$slice" 2 3M: 4.17M: ;;
4) for b in $B $H; do $D $b "$quarter" 2 1M: 5M: 6.25M:; done ;;
5) for b in $B $H; do $D $b "${quarter/auction/ycsb-b}" 1 1M: 3M:; $D $b "${quarter/auction/storm} --via redis" 1 2M: ; $D $b "auction --nodes 10 --memory-servers 6 --node-cores 1 --keys 500k --network cloud" 2 500k:; done ;;
esac
