# Stand-ins for ssh, systemd and root, with which operator_procedures.py runs the operator's guide.
# A server is the directory $HOME/ADDRESS, and its processes bind to that loopback address.

translate_paths() {
    sed -e "s|/etc/soapstone|$SERVER/config|g; s|/var/lib/soapstone|$SERVER/state|g" \
        -e "s|/etc/systemd/system|$SERVER/units|g; s|/opt/soapstone/bin/||; /^XDG_CACHE_HOME/d" "$@"
}

translate_files() {
    local path
    for path in $SERVER/config/*.{env,service}; do
        if [ -f $path ]; then translate_paths -i $path; fi
    done
}

ssh() (
    SERVER=$HOME/${1#root@}
    shift
    mkdir -p $SERVER/units && cd $SERVER && eval "$(translate_paths <<<"$*")" && translate_files
)

stop_service() {
    [ -f $1.pid ] || return 0
    local pid=$(<$1.pid)
    rm $1.pid
    kill $pid
    while grep -qs '^State:.[^Z]' /proc/$pid/status; do sleep 0.05; done
}

systemctl() {
    local name
    for name in "${@:2}"; do
        [[ $name == soapstone-* ]] || continue
        if [[ $1 == stop || $1 == restart ]]; then stop_service $name; fi
        if [[ $1 != stop && ! -f $name.pid ]]; then
            translate_files
            if [[ $name == soapstone-node ]]; then
                local address=${SERVER##*/}
                echo "OPTIONS='--name $address --host $address --bind $address" \
                    "--count 1 --cores-per-node 1 --memory-per-node 2GiB'" >>config/node.env
            fi
            eval "$(declare -f run_service | translate_paths)"
            run_service ${name#soapstone-} </dev/null &>>$name.log &
            echo $! >$name.pid
        fi
    done
}

apt-get() { :; }
chown() { :; }
install() { mkdir -p -m 700 "${@:6}"; }

# Waits for 20 further steps of the job, and prints the time since the last call.
report_procedure() {
    local step=$(soapstone status $JOB_ID --json | jq .step)
    until soapstone status $JOB_ID --json | jq -e ".step > $step + 20" >/dev/null; do sleep 0.5; done
    echo "PASSED in $SECONDS s, at step $step: $1"
    SECONDS=0
}
