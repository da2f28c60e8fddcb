import json,sys
for d in sys.argv[1:]:
    try: r=json.load(open(d+'/report.json'))
    except Exception as e: print(d,e); continue
    print(d.split('/')[-1].ljust(28),' | '.join(f"{p['certified_per_s']:.0f}/{p['in_time_per_s']:.0f} c{p['connections_per_s']:.0f} p99={p['wait_ms']['p99']}" for p in r['phases'][1:]),'late',r['ticks_late'],'moves',r['moves']['count'],r['moves']['most_by_one_player'],r['failovers'],'busy',r['refusals'].get('Busy'))
