# Each call runs the next line of the plan.
n=$(($(cat /tmp/n 2>/dev/null || echo 0) + 1)); echo $n > /tmp/n
s() { python3 /tmp/trial/sweep.py "${B:-/tmp/new}" "$@"; }
PATH=$PATH:/tmp/vk/bin
eval "$(sed -n ${n}p /tmp/trial/plan)"
