package main

import (
	"fmt"
	"math/rand/v2"
	"net"
	"strings"
	"time"

	"github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/libs/log"
	"github.com/cometbft/cometbft/node"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/privval"
	"github.com/cometbft/cometbft/proxy"
	"github.com/cometbft/cometbft/types"
)

const maxBlockBytes = 8 << 20

func key(role string, index int) ed25519.PrivKey {
	return ed25519.GenPrivKeyFromSecret(fmt.Append(nil, role, index))
}

func runValidator(plan Plan) Outcome {
	go relay(plan)
	settings := tuned(plan)
	config.EnsureRoot(plan.Folder)
	// The real signer, which syncs what it signed, as a witness does.
	signer := privval.NewFilePV(key("validator", plan.Index), settings.PrivValidatorKeyFile(), settings.PrivValidatorStateFile())
	signer.Save()
	app := newApp(plan, settings.Consensus)
	validator := must(node.NewNode(settings, signer, &p2p.NodeKey{PrivKey: key("node", plan.Index)},
		proxy.NewConnSyncLocalClientCreator(app), func() (*types.GenesisDoc, error) { return genesis(plan), nil },
		config.DefaultDBProvider, node.DefaultMetricsProvider(settings.Instrumentation), log.NewNopLogger()))
	check(validator.Start())

	// The load goes on through the drain, so that the last measured actions see the same world.
	end := plan.measuredUntil().Add(seconds(plan.DrainS))
	scheduled := offer(plan, app, end)
	outcome := app.outcomeSoFar()
	outcome.Scheduled = scheduled
	return outcome
}

func genesis(plan Plan) *types.GenesisDoc {
	doc := &types.GenesisDoc{ChainID: "baseline", GenesisTime: plan.Start.Add(-2 * time.Second), ConsensusParams: types.DefaultConsensusParams()}
	doc.ConsensusParams.Block.MaxBytes = maxBlockBytes
	for i := range plan.Validators {
		doc.Validators = append(doc.Validators, types.GenesisValidator{PubKey: key("validator", i).PubKey(), Power: 1})
	}
	check(doc.ValidateAndComplete())
	return doc
}

func tuned(plan Plan) *config.Config {
	c := config.DefaultConfig().SetRoot(plan.Folder)
	c.RPC.ListenAddress = ""
	c.TxIndex.Indexer = "null"
	c.Storage.DiscardABCIResponses = true

	c.P2P.ListenAddress = "tcp://" + loopback(plan.Ports[plan.Index])
	c.P2P.PersistentPeers = strings.Join(dialled(plan), ",")
	c.P2P.PexReactor = false
	c.P2P.AllowDuplicateIP = true
	c.P2P.AddrBookStrict = false
	c.P2P.MaxNumInboundPeers = plan.Validators
	c.P2P.FlushThrottleTimeout = millis(10)
	c.P2P.MaxPacketMsgPayloadSize = 32 << 10
	c.P2P.SendRate, c.P2P.RecvRate = 100<<20, 100<<20

	c.Mempool.Type = config.MempoolTypeApp
	c.Mempool.ReapInterval = millis(50)
	c.Mempool.MaxBatchBytes = 1 << 20

	c.Consensus.TimeoutPrevote, c.Consensus.TimeoutPrecommit = millis(300), millis(300)
	c.Consensus.TimeoutCommit = 0 // The application sets it after each block.
	c.Consensus.PeerGossipSleepDuration = millis(10)
	return c
}

// The peers that this validator dials, in a graph that every validator draws alike: a ring, and
// random links until nearly all have their share.
func dialled(plan Plan) (addresses []string) {
	n := plan.Validators
	var ring, others [][2]int
	for a := range n {
		for b := a + 1; b < n; b++ {
			if b == a+1 {
				ring = append(ring, [2]int{a, b})
			} else {
				others = append(others, [2]int{a, b})
			}
		}
	}
	rand.New(rand.NewPCG(1, 1)).Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	degree := make([]int, n)
	for _, link := range append(ring, others...) {
		a, b := link[0], link[1]
		if degree[a] == plan.Peers || degree[b] == plan.Peers {
			continue
		}
		degree[a]++
		degree[b]++
		if a == plan.Index {
			addresses = append(addresses, p2p.IDAddressString(p2p.PubKeyToID(key("node", b).PubKey()), loopback(plan.RelayPorts[b])))
		}
	}
	return addresses
}

// Passes this validator's incoming connections on, half a round trip late in each direction.
func relay(plan Plan) {
	listener := must(net.Listen("tcp", loopback(plan.RelayPorts[plan.Index])))
	for {
		outer := must(listener.Accept())
		inner, err := net.Dial("tcp", loopback(plan.Ports[plan.Index]))
		if err != nil {
			outer.Close() // Not listening yet; the peer dials again.
			continue
		}
		go delay(plan, outer, inner)
		go delay(plan, inner, outer)
	}
}

func delay(plan Plan, from, to net.Conn) {
	type chunk struct {
		due   time.Time
		bytes []byte
	}
	inFlight := make(chan chunk, 4096)
	defer close(inFlight)
	go func() {
		defer to.Close()
		for c := range inFlight {
			time.Sleep(time.Until(c.due))
			to.Write(c.bytes) // A failed write shows as a failed read in the other direction.
		}
	}()
	buffer := make([]byte, 256<<10)
	for {
		count, err := from.Read(buffer)
		if err != nil {
			return
		}
		wait := (millis(plan.RoundTripMs) + rand.N(millis(plan.JitterMs)+1)) / 2
		inFlight <- chunk{time.Now().Add(wait), append([]byte(nil), buffer[:count]...)}
	}
}
