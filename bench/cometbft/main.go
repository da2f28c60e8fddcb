// Command cometbft measures CometBFT on Hollowmere's main job: how long a signed action waits
// until a quorum has signed its result. It starts one process for each validator on this machine,
// offers an open-loop load and prints one JSON report. See README.md for what is and is not fair.
package main

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"math"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"time"
)

// Settings are the flags of one run; they are repeated in its report.
type Settings struct {
	Validators  int  `json:"validators"`
	Peers       int  `json:"peers"`
	OfferedPerS int  `json:"offered_per_s"`
	BlockMs     int  `json:"block_ms"`
	RoundTripMs int  `json:"round_trip_ms"`
	JitterMs    int  `json:"jitter_ms"`
	WarmUpS     int  `json:"warm_up_s"`
	MeasureS    int  `json:"measure_s"`
	DrainS      int  `json:"drain_s"`
	InMemory    bool `json:"in_memory"`
}

// Plan is what a validator's process reads from its standard input.
type Plan struct {
	Settings
	Index      int
	Folder     string
	Start      time.Time
	Ports      []int // Where each validator really listens.
	RelayPorts []int // Where the others reach it, through the injected delay.
}

func (p Plan) measuredFrom() time.Time  { return p.Start.Add(seconds(p.WarmUpS)) }
func (p Plan) measuredUntil() time.Time { return p.measuredFrom().Add(seconds(p.MeasureS)) }
func (p Plan) measured(at time.Time) bool {
	return !at.Before(p.measuredFrom()) && at.Before(p.measuredUntil())
}

// Outcome is what a validator's process writes to its standard output. The waits are those of its
// own actions that were scheduled in the measured time.
type Outcome struct {
	Scheduled   int
	CommitMs    []float64
	CertifiedMs []float64
	Blocks      int // Executed in the measured time, as are Actions.
	Actions     int
}

func main() {
	var s Settings
	flag.IntVar(&s.Validators, "validators", 4, "number of validators")
	flag.IntVar(&s.Peers, "peers", 16, "peers of each validator; validators-1 or more is a full mesh")
	flag.IntVar(&s.OfferedPerS, "rate", 2000, "actions offered a second, over all validators")
	flag.IntVar(&s.BlockMs, "block-ms", 600, "block interval to aim for; 0 is as fast as it can")
	flag.IntVar(&s.RoundTripMs, "round-trip-ms", 200, "injected round trip between validators")
	flag.IntVar(&s.JitterMs, "jitter-ms", 10, "a random extra of up to this much on the round trip")
	flag.IntVar(&s.WarmUpS, "warm-up-s", 8, "seconds of load before measuring")
	flag.IntVar(&s.MeasureS, "measure-s", 30, "seconds measured")
	flag.IntVar(&s.DrainS, "drain-s", 15, "seconds after which an action counts as never certified")
	flag.BoolVar(&s.InMemory, "in-memory", false, "keep the data in /dev/shm, which makes syncs free")
	child := flag.Bool("child", false, "be one validator (used by the program itself)")
	flag.Parse()
	if *child {
		var plan Plan
		check(json.NewDecoder(os.Stdin).Decode(&plan))
		check(json.NewEncoder(os.Stdout).Encode(runValidator(plan)))
		return
	}
	s.Peers = min(s.Peers, s.Validators-1)
	out := json.NewEncoder(os.Stdout)
	out.SetIndent("", "  ")
	check(out.Encode(run(s)))
}

func run(s Settings) map[string]any {
	parent := os.TempDir()
	if s.InMemory {
		parent = "/dev/shm"
	}
	folder := must(os.MkdirTemp(parent, "cometbft-baseline-"))
	defer os.RemoveAll(folder)
	loadBefore, _ := os.ReadFile("/proc/loadavg")
	ports := freePorts(2 * s.Validators)
	began := time.Now()
	plan := Plan{Settings: s, Start: began.Add(10 * time.Second), Ports: ports[:s.Validators], RelayPorts: ports[s.Validators:]}

	children := make([]*exec.Cmd, s.Validators)
	outputs := make([]bytes.Buffer, s.Validators)
	for i := range children {
		plan.Index, plan.Folder = i, filepath.Join(folder, fmt.Sprint(i))
		child := exec.Command(must(os.Executable()), "-child")
		child.Stdin, child.Stdout, child.Stderr = bytes.NewReader(must(json.Marshal(plan))), &outputs[i], os.Stderr
		// Many runtimes that each believe they own the machine waste it on idle threads.
		child.Env = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", max(2, runtime.NumCPU()/s.Validators)), "GOGC=400")
		check(child.Start())
		children[i] = child
	}
	var all Outcome
	var cpu time.Duration
	for i, child := range children {
		check(child.Wait())
		cpu += child.ProcessState.UserTime() + child.ProcessState.SystemTime()
		var one Outcome
		check(json.Unmarshal(outputs[i].Bytes(), &one))
		all.Scheduled += one.Scheduled
		all.Blocks += one.Blocks
		all.Actions += one.Actions
		all.CommitMs = append(all.CommitMs, one.CommitMs...)
		all.CertifiedMs = append(all.CertifiedMs, one.CertifiedMs...)
	}
	validatorSeconds := float64(s.Validators * s.MeasureS)
	return map[string]any{
		"system":            "CometBFT " + moduleVersion(),
		"where":             "one-machine",
		"cores":             runtime.NumCPU(),
		"load_before":       strings.Split(string(loadBefore), " ")[0],
		"settings":          s,
		"scheduled":         all.Scheduled,
		"never_certified":   all.Scheduled - len(all.CertifiedMs),
		"committed_per_s":   math.Round(float64(all.Actions) / validatorSeconds),
		"block_interval_ms": math.Round(1000 * validatorSeconds / float64(max(1, all.Blocks))),
		"commit_wait_ms":    percentiles(all.CommitMs, all.Scheduled),
		"wait_ms":           percentiles(all.CertifiedMs, all.Scheduled),
		"cores_used":        math.Round(10*cpu.Seconds()/time.Since(began).Seconds()) / 10,
	}
}

// The module's own version constant lags behind its releases.
func moduleVersion() string {
	build, _ := debug.ReadBuildInfo()
	for _, module := range build.Deps {
		if module.Path == "github.com/cometbft/cometbft" {
			return module.Version
		}
	}
	return "unknown"
}

// An action without a wait is infinitely late, which shows as null.
func percentiles(waits []float64, scheduled int) map[string]any {
	slices.Sort(waits)
	at := func(share float64) any {
		if rank := int(share * float64(scheduled)); rank < len(waits) {
			return math.Round(waits[rank])
		}
		return nil
	}
	return map[string]any{"p50": at(0.5), "p99": at(0.99), "p999": at(0.999)}
}

// Ports below the range that the kernel gives to outgoing connections, which would take some
// before their owners listen.
func freePorts(count int) (ports []int) {
	for port := 12000; len(ports) < count; port++ {
		if listener, err := net.Listen("tcp", loopback(port)); err == nil {
			check(listener.Close())
			ports = append(ports, port)
		}
	}
	return ports
}

func loopback(port int) string    { return fmt.Sprint("127.0.0.1:", port) }
func seconds(n int) time.Duration { return time.Duration(n) * time.Second }
func millis(n int) time.Duration  { return time.Duration(n) * time.Millisecond }

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}
