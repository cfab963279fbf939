# Each call runs the next line of the plan.
n=$(($(cat /tmp/n 2>/dev/null || echo 0) + 1)); echo $n > /tmp/n
s() { python3 /tmp/trial/sweep.py "${B:-/tmp/new}" "$@"; }
b() { : > /tmp/knobs; /tmp/new bench auction --nodes 40 --memory-servers 12 --tight-deadline "$@" 2>&1 | grep -E '^(excess|kill|repair|  |nodes|pool|cores|threads|a lookup)'; }
PATH=$PATH:/tmp/vk/bin
eval "$(sed -n ${n}p /tmp/trial/plan)"
