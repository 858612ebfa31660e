# Runs one scenario on every host of the inventory's group `fleet`, fetches the results and merges them. See docs/fleet.md.
#
#   ansible-playbook -i inventory.ini --forks 100 deploy/fleet/playbook.yml -e scenario=$PWD/scenarios/fleet-peak.toml
#
# It needs no root. The hosts' clocks must be set, and they must reach each other from port 7600 up.
# Give each its `fleet_region`, or set `fleet_emulate` if they are all in one place.
- name: Run a Tidewire scenario on many machines
  hosts: fleet
  gather_facts: false
  vars:
    # On this machine. The programs must run on the hosts too.
    programs: "{{ playbook_dir }}/../../target/release"
    results: "{{ lookup('env', 'PWD') }}/fleet-results"
    # On each host.
    work_dir: "/var/tmp/tidewire-fleet/{{ inventory_hostname }}"
    data_dir: "{{ work_dir }}"
    # More flags of `tidewire-lab fleet run`, such as "--outbound 8".
    flags: ""
    # How long the hosts wait for each other, in seconds. Ansible needs some of that to reach them all.
    wait: "{{ 60 + groups.fleet | length // 5 }}"
    # When to give up on a host, in seconds.
    patience: 900
  tasks:
    - name: Make the folder
      ansible.builtin.file: { path: "{{ work_dir }}", state: directory, mode: "0755" }

    - name: Copy the programs and the scenario
      ansible.builtin.copy: { src: "{{ item.from }}", dest: "{{ work_dir }}/{{ item.to }}", mode: preserve }
      loop:
        - { from: "{{ programs }}/tidewire", to: tidewire }
        - { from: "{{ programs }}/tidewire-lab", to: tidewire-lab }
        - { from: "{{ scenario }}", to: scenario.toml }

    # Every host of the group, so that one which is down counts as missing. `fleet_address` is for a private network.
    - name: Write the list of hosts
      ansible.builtin.copy:
        content: |
          {% for host in groups.fleet %}
          {{ hostvars[host].fleet_address | default(hostvars[host].ansible_host) | default(host) }} {{ hostvars[host].fleet_region | default('') }}
          {% endfor %}
        dest: "{{ work_dir }}/hosts"
        mode: "0644"

    - name: Number the run
      ansible.builtin.set_fact: { run_number: "{{ now().timestamp() | int }}" }
      run_once: true

    # In the background, or a host that waited for a free fork would keep the others waiting.
    - name: Launch
      ansible.builtin.command:
        cmd: >-
          ./tidewire-lab fleet run scenario.toml --hosts hosts --index {{ groups.fleet.index(inventory_hostname) }}
          --run {{ run_number }} --patience {{ wait }}s --data-dir {{ data_dir | quote }} {{ flags }}
          {{ '--emulate' if fleet_emulate | default(false) | bool else '' }}
        chdir: "{{ work_dir }}"
      async: "{{ patience }}"
      poll: 0
      register: launched
      changed_when: true

    - name: Wait for the result
      ansible.builtin.async_status: { jid: "{{ launched.ansible_job_id }}" }
      register: run
      until: run is finished
      retries: "{{ patience | int // 10 }}"
      delay: 10

    - name: Fetch it
      ansible.builtin.fetch: { src: "{{ work_dir }}/{{ run.stdout }}", dest: "{{ results }}/{{ run_number }}/", flat: true }

    - name: Merge
      ansible.builtin.shell:
        cmd: "{{ programs | quote }}/tidewire-lab fleet merge --json report.json tidewire-*.json.gz"
        chdir: "{{ results }}/{{ run_number }}"
      delegate_to: localhost
      run_once: true
      register: merged
      changed_when: true
      failed_when: false

    - name: Show the report, and fail unless it is a pass
      ansible.builtin.debug: { msg: "{{ merged.stdout_lines + merged.stderr_lines }}" }
      run_once: true
      failed_when: merged.rc != 0
