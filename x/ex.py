import json,sys
r=json.load(open(sys.argv[1]+'/report.json'))
o={k:r[k] for k in ['workload','machines','promises','ticks','ticks_late','panics','refusals','failovers']}
o['findings']={k:[v['count'],v['first'][0][:60]] for k,v in r['findings'].items()}
o['recoveries_overdue']=sum(x['overdue'] for x in r['recoveries'])
o['phases']=[{**{k:round(p[k],1) for k in ['from_s','certified_per_s','in_time_percent','connections_per_s','never_certified']},'wait_ms':p['wait_ms'],'tick_ms':p['tick_ms'],'unread_ms':p['unread_ms']} for p in r['phases'] if p['measured']]
print(json.dumps(o,separators=(',',':')));s=r['series']['seconds']
print(*[sum(x['in_time'] for x in s[i:i+5])*100//max(1,sum(x['sent'] for x in s[i:i+5])) for i in range(0,len(s),5)])
