H=../candidate/target/release/hotshard
n=$(cat /tmp/n 2>/dev/null || echo 0); echo $((n+1)) > /tmp/n
A="bench auction --duration 3 --warm-up 1 --ageing 1 --brief"
r() { t=$1; shift; timeout 60 env $E $H $A "$@" 2>&1 | grep "^[0-9.]*M/s\|rror" | sed "s/^/$t /; s/ 3 s: done//; s/on time [0-9.%]* //; s/coordinators/co/; s/memory_servers/ms/; s/generator/g/; s/p99.9 [0-9.]* shift [0-9.]* //; s/cores //; s/frames //"; }
Q="--keys 6M --nodes 10 --memory-servers 3 --cores 24 --rates 5M,6.25M,7.5M"
S="--keys 4M --nodes 26 --memory-servers 2 --rates 3M,4.17M"
F="--keys 8M --nodes 40 --memory-servers 12 --rates 4M,6M,8M"
case $n in
0|2) E=HS_LEAST=999999999; r Qoff $Q; r Soff $S; r Foff $F;;
1|3) E=HS_LEAST=5000; r Qon $Q; r Son $S; r Fon $F;;
4) E="HS_LEAST=5000"; r F10on $F --node-memory 200MB; r S10on $S --node-memory 200MB; E=HS_LEAST=999999999; r F10off $F --node-memory 200MB;;
5) E="HS_LEAST=5000 HS_THIRDS=0"; r F10pooled $F --even-memory; E=HS_LEAST=5000; r Feven $F --even-memory;;
esac
