#!/bin/bash
# Each call runs the next group of trials.
n=$(cat /tmp/nth 2>/dev/null || echo 0); echo $((n+1)) > /tmp/nth
H=target/release/hotshard; D=trial/drive.py
full="auction --nodes 40 --memory-servers 12 --cores 32 --even-memory --keys 20M"
slice="auction --nodes 26 --memory-servers 2 --even-memory --cadence-us 100 --keys 4M"
quarter="auction --nodes 10 --memory-servers 3 --cores 24 --keys 6M"
L="m c P rtt r3 wm s sr sw nr nw"
case $n in
0) F=flush=1,post=1; SHOW="m u c P r3 wm f pf" $D $H "$full" 2 6M: 6M:flush=1 6M:post=1 6M:$F,peer=6000,cycle=3000 6M:$F,peer=3000,cycle=3000 6M:$F,peer=10000,cycle=3000 6M:$F,peer=6000,cycle=1500 6M:$F,peer=6000,cycle=5000 6M:$F,peer=6000,cycle=3000,now=1 6M:$F,peer=6000,cycle=3000,now=1,wrest=300 6M:flush=1,peer=6000,cycle=3000,ride=1 6M:flush=1,peer=6000,cycle=3000 ;;
1) SHOW="done $L" $D $H "$full" 2 2M: 2M:period=500 2M:period=700 2M:period=1000 6M: 6M:period=800 6M:period=1200 6M:period=1800 8M: 8M:period=1200 8M:period=2000 8M:period=3000 ;;
2) F=flush=1,post=1,peer=3000,cycle=2500; SHOW="u P rtt r3 wm s sr f nr" $D $H "$slice" 2 3M: 3M:$F 3M:period=500 3M:period=650 3M:period=800 3M:period=650,server=1 3M:period=500,follow=50 3M:period=650,ride=1,post=1,slice=32 4.17M: 4.17M:$F 4.17M:period=800 4.17M:period=1100 4.17M:period=700,follow=50 ;;
3) F=flush=1,post=1,peer=2500,cycle=2000; SHOW="u c P rtt r3 wm s nr" $D $H "$quarter" 2 1M: 1M:period=250 1M:period=400,looks=4 5M: 5M:$F 5M:period=300 5M:period=450 5M:period=300,follow=40 5M:period=300,post=1,slice=32,cycle=2000 6.25M: 6.25M:$F 6.25M:period=450,$F ;;
4) SHOW="$L" $D $H "$full" 2 0.3M: 0.3M:period=600 0.3M:period=600,server=1 0.3M:period=400,follow=60 2M:period=700 2M:period=700,server=1 2M:period=600,follow=100 6M:period=1400 6M:period=1400,server=1 6M:period=1200,follow=200 6M:period=1400,looks=1 6M:period=1400,looks=4 ;;
5) F=flush=1,post=1; SHOW="done m u c P r3 wm" $D $H "$full" 2 8M: 8M:$F 8M:$F,peer=8000,cycle=4000 8M:$F,peer=6000,cycle=3000 8M:period=1800,follow=200 8M:period=2000,slice=32,post=1 9M: 9M:period=2000 9M:period=2000,$F,peer=8000,cycle=4000 2M:$F,peer=3000,cycle=2500 ;;
esac
