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
        *) exit 9 ;;
    esac
}

kubectl() {
    case $* in
        'scale statefulset tidewire --replicas 2') end_node "${stopped_by:-TERM}" ;;
        'create --filename deploy/kubernetes-retire.yaml') ;;
        'wait --for condition=complete --timeout 1h job/tidewire-retire')
            tidewire import data --api "$successor" --admin-token-file "$successor_token"
            ;;
        'delete job/tidewire-retire persistentvolumeclaim/pool-tidewire-2') rm -r data ;;
        *) exit 9 ;;
    esac
}
