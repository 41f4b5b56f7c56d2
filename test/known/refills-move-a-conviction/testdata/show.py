from lib import *
json_overlay = lambda: json.dump({'Replace': {CHECKOUT + '/cmd/forkprobe/main.go': HERE + '/main.go'}}, open('overlay.json', 'w'))
enter(380)
json_overlay()
if sp.call(['go', 'build', '-buildvcs=false', '-overlay', os.path.abspath('overlay.json'), '-o', os.path.abspath('fork'), './cmd/forkprobe'], cwd=CHECKOUT): broken('go build')
up('c', '--witnesses', '3', '--archive-size', '0'); use('c/reader')
status = lambda: json.loads(ll('status', '--json').stdout or '{"shards": [{}]}')['shards'][0]
def claim(archive, start, end, name):
    must('claim', '--archive', archive, '--from', start, '--to', end, '--out', name)
    j = json.loads(must('verify', '--json', '--cluster', 'c/cluster.json', name))
    print(name, 'is valid, from', j['from'], 'to', j['to'], 'and has', [(c['id'], c['time']) for c in j['convicted']], 'undated:', len(j.get('undated', [])))
    return [c['id'] for c in j['convicted']]
start = stamp(); a = spawn('a.log', 'archive', '--dir', 'first'); time.sleep(2)
s = status()
if sp.call(['./fork', 'c/' + s['leader'], 'c/reader', str(s['epoch']), str(s['batch'] - 2)]): broken('no fork')   # one true conviction
time.sleep(65); border = stamp(int(time.time())); time.sleep(1); stop(a)                                           # a month ends
first = claim('first', start, border, 'first.claim')
if len(first) != 1: broken('the first period has no conviction')
for w in 'witness-0', 'witness-1':      # two sites get new disks, one at a time, and the cluster serves throughout
    pid = int(open(f'c/{w}/pid').read()); os.kill(pid, signal.SIGTERM)
    if not until(20, lambda: not os.path.exists(f'/proc/{pid}')): broken(w + ' does not stop')
    if not CONTROL: shutil.rmtree(f'c/{w}/data')
    spawn(w + '.log', 'witness', '--dir', 'c/' + w); time.sleep(2)
    if not until(25, lambda: status().get('good') == 3): broken(w + ' is not good again')
time.sleep(3)
a = spawn('b.log', 'archive', '--dir', 'second'); time.sleep(3); stop(a)   # this lacks the first archive's statements
second = claim('second', border, stamp(), 'second.claim')
if second == first: verdict(False, 'two valid claims for adjoining periods both count the one conviction, as PROVED')
verdict(True, 'only the first claim counts the conviction')
