#!/usr/bin/python3
"""A machine that runs a server with an only copy and a gateway is cut off, and a clone of its disk is booted afresh (as a hypervisor's failover does).
No disk is put back: the clone has every write made until then. No read may be stale. --control clones the server only. Needs root."""
from bare import *
control = "--control" in sys.argv
L = Lab("--servers", "2", "--racks", "2", "--gateways", "2"); s1, g1 = L.nodes["s1"], L.nodes["g1"]
net = ["nsenter", "-t", str(L.nodes["m1"]["pid"]), "-n"]
def sh(script): need(subprocess.run([*net, "sh", "-ec", script]).returncode == 0, script)
L("volume", "create", "v", "--size", "16MiB", "--unit-size", "16MiB")
def put(text): w = L.nbd("g2", "v/writer"); e = w.write(0, text); w.disc(); return e
need(put("zero") == 0, "write"); L("lab", "kill", "s2"); need(put("old") == 0, "write"); sleep(3)
reader = L.nbd("g1", "v/reader"); need(reader.read(0) == "old", "no first read")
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
if not control: clone(g1, "gateway", "127.2.0.98")
sleep(8); need(all(k.poll() is None for k in L.kids), subprocess.getoutput(f"cat {g1['settings']}; tail {L.dir}/logs/clone*"))
e = put("new"); say(L("status", check=False))
if e: verdict(False, f"the clone is held back: a write gets errno {e}")
got = reader.read(0)
verdict(got == "old", f"the clone acknowledged 'new', and a later read through the original gateway gives {got!r}")
