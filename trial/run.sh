#!/bin/bash
# Each call runs the next group of trials. The commit to compare with is built in ../start.
n=$(cat /tmp/nth 2>/dev/null || echo 0); echo $((n+1)) > /tmp/nth
H=target/release/hotshard; B=../start/$H; D=trial/drive.py
full="auction --nodes 40 --memory-servers 12 --cores 32 --even-memory --keys 20M"
slice="auction --nodes 26 --memory-servers 2 --even-memory --cadence-us 100 --keys 4M"
quarter="auction --nodes 10 --memory-servers 3 --cores 24 --keys 6M"
case $n in
0) $D $H "$full" 2 6M: 6M:nofollow=1 6M:idle=25 6M:idle=40 6M:wait=1 6M:pf=16 6M:pf=6 6M:cf=5 6M:nopost=1,nolooks=1 6M:noride=1 6M:norest=1 ;;
1) $D $B "$full" 2 0.3M: 2M: 6M: 7M: ;;
2) $D $H "$full" 2 0.3M: 0.3M:idle=40 0.3M:norest=1 2M: 2M:idle=25 2M:idle=40 2M:wait=1 7M: 7M:idle=30 7M:idle=30,pf=6,cf=5 ;;
3) $D $H "$slice" 2 3M: 3M:nofollow=1 3M:idle=3 3M:idle=20 3M:nopost=1 3M:nolooks=1 3M:noride=1 3M:slice=32 3M:norest=1 4.17M: 4.17M:full=128 4.17M:nopost=1 ;;
4) $D $B "$slice" 2 3M: 4.17M:; $D $B "$quarter" 2 1M: 5M: ;;
5) $D $H "$quarter" 2 1M: 5M: 5M:nofollow=1 5M:slice=32 5M:nolooks=1 5M:idle=20 5.6M: ;;
esac
