# Stand-ins for systemd and Kubernetes, around one real node whose settings are in node.toml. See procedures.rs.

# An operator's shell goes on after a command has failed.
set +e +o pipefail
export TIDEWIRE_CONFIG=$PWD/node.toml
unset TIDEWIRE_API
echo 0 > run
trap 'end_node KILL' EXIT

start_node() {
    echo $(($(cat run) + 1)) > run
    tidewire node 2> "log.$(cat run)" > /dev/null &
    node=$!
    until grep --quiet --no-messages started "log.$(cat run)"; do sleep 0.05; done
}

end_node() {
    [ -n "$node" ] && kill "-$1" "$node" && wait "$node"
    node=
}

systemctl() {
    case $* in
        'start tidewire') [ -n "$node" ] || start_node ;;
        'stop tidewire') end_node "${stopped_by:-TERM}" ;;
        'show --property InvocationID --value tidewire') cat run ;;
        *) exit 9 ;;
    esac
}

journalctl() {
    case $* in
        --sync) ;;
        _SYSTEMD_INVOCATION_ID=*) cat "log.${1#*=}" ;;
        *) exit 9 ;;
    esac
}

kubectl() {
    case $* in
        'logs --follow --tail 0 tidewire-2')
            local log=log.$(cat run)
            local lines=$(wc -l < "$log")
            touch following
            until [ -e gone ]; do sleep 0.05; done
            tail --lines "+$((lines + 1))" "$log"
            ;;
        'scale statefulset tidewire --replicas 2')
            # As long as the pod's preStop hook is.
            until [ -e following ]; do sleep 0.05; done
            end_node "${stopped_by:-TERM}"
            touch gone
            ;;
        'delete persistentvolumeclaim pool-tidewire-2') rm -r data ;;
        *) exit 9 ;;
    esac
}
