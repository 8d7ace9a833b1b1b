"""A server and a gateway that run on beside their clones. Needs root."""
from bare import *

def clone_island(L, with_gateway=True):
    "Cuts s1 and g1 off together, and boots clones of them outside."
    s1, g1 = L.nodes["s1"], L.nodes["g1"]
    net = ["nsenter", "-t", str(L.nodes["m1"]["pid"]), "-n"]
    def sh(script): need(subprocess.run([*net, "sh", "-ec", script]).returncode == 0, script)
    os.kill(s1["pid"], signal.SIGSTOP); sh(f"cp -a --sparse=always {s1['dir']} {L.dir}/nodes/clone-s1"); os.kill(s1["pid"], signal.SIGCONT)
    if os.path.isdir(f"{L.dir}/nodes/g1"): sh(f"cp -a {L.dir}/nodes/g1 {L.dir}/nodes/clone-g1")
    island = f"{{ {s1['ip']}, {g1['ip']} }}"
    sh(f"""nft -f - <<END
table ip clone {{
 chain address {{ type nat hook output priority -100; ip daddr {s1['ip']} ip saddr != {island} dnat to 127.2.0.99; ip daddr {g1['ip']} ip saddr != {island} dnat to 127.2.0.98; }}
 chain cut {{ type filter hook output priority 0; ip saddr {island} ip daddr != {island} drop; ip daddr {island} ip saddr != {island} drop; }}
}}
END""")
    def clone(n, role, ip):
        name, port = n["name"], n["address"].split(":")[1]
        t = open(n["settings"]).read().split("[health]")[0].split("[nbd]")[0].replace(f"../nodes/{name}", f"../nodes/clone-{name}")
        t = "\n".join(x for x in t.split("\n") if not x.startswith("listen"))
        t = t.replace(f"source = '{n['ip']}'", f"source = '{ip}'\nlisten = ['{ip}:{port}']")
        if role == "gateway": t += f"[nbd]\nlisten = '{ip}:10809'\n"
        f = os.path.dirname(n["settings"]) + f"/clone-{name}.toml"; open(f, "w").write(t)
        L.kids.append(subprocess.Popen([*net, BIN, role, "--settings", f], env=dict(os.environ, CAUSEWAY_SCRATCH=f"{L.dir}/nodes/clone-{name}"), stderr=open(f"{L.dir}/logs/clone-{name}.log", "w")))
    clone(s1, "server", "127.2.0.99")
    if with_gateway: clone(g1, "gateway", "127.2.0.98")
    sleep(8); need(all(k.poll() is None for k in L.kids), subprocess.getoutput(f"cat {g1['settings']}; tail {L.dir}/logs/clone*"))
