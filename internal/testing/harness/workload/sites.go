package workload

import (
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
)

var siteNamePattern = regexp.MustCompile(`^[A-Za-z0-9_-]{1,32}$`)

// Site is one data center.
type Site struct {
	Name     string `json:"name"`
	Replicas []int  `json:"replicas"`
}

// Network holds the conditions between sites.
type Network struct {
	// RoundTripMs has one entry, such as "a-b", for each pair of sites.
	RoundTripMs map[string]float64 `json:"round_trip_ms"`
	// LossPercent and CompanyMbitPerSecond apply to each direction.
	LossPercent          float64 `json:"loss_percent"`
	CompanyMbitPerSecond float64 `json:"company_mbit_per_second"`
}

// GetSiteCount returns the number of sites. A workload that lists none has one.
func (w *Workload) GetSiteCount() int { return max(1, len(w.Sites)) }

// GetSiteName returns the name of the site with this index.
func (w *Workload) GetSiteName(site int) string {
	if len(w.Sites) == 0 {
		return "main"
	}
	return w.Sites[site].Name
}

// FindHomeSite returns the index of the site of a company's replica.
func (w *Workload) FindHomeSite(company int) int {
	return max(0, slices.IndexFunc(w.Sites, func(site Site) bool { return slices.Contains(site.Replicas, company) }))
}

// FindSecondSite returns the site nearest to a company's home site, or the home site if there is no other.
func (w *Workload) FindSecondSite(company int) int {
	home := w.FindHomeSite(company)
	nearest, nearestMs := home, math.Inf(1)
	for site := range w.Sites {
		if roundTripMs := w.GetRoundTripMs(home, site); site != home && roundTripMs < nearestMs {
			nearest, nearestMs = site, roundTripMs
		}
	}
	return nearest
}

// GetRoundTripMs returns the round trip between two sites, which is zero within one.
func (w *Workload) GetRoundTripMs(first, second int) float64 {
	roundTripMs, _ := w.findRoundTripMs(first, second)
	return roundTripMs
}

func (w *Workload) findRoundTripMs(first, second int) (roundTripMs float64, isFound bool) {
	if w.Network == nil || first == second {
		return 0, false
	}
	roundTripMs, isFound = w.Network.RoundTripMs[w.Sites[first].Name+"-"+w.Sites[second].Name]
	if !isFound {
		roundTripMs, isFound = w.Network.RoundTripMs[w.Sites[second].Name+"-"+w.Sites[first].Name]
	}
	return roundTripMs, isFound
}

func (w *Workload) validateSites() error {
	if w.Sites == nil && w.Network != nil {
		return errors.New("network requires sites")
	}
	var names []string
	var replicas []int
	for index, site := range w.Sites {
		if !siteNamePattern.MatchString(site.Name) || slices.Contains(names, site.Name) {
			return fmt.Errorf("sites[%d].name is %q, expected a unique name that matches %s", index, site.Name, siteNamePattern)
		}
		if len(site.Replicas) == 0 {
			return fmt.Errorf("sites[%d].replicas is empty", index)
		}
		names = append(names, site.Name)
		for _, replica := range site.Replicas {
			if replica < 0 || replica >= w.ReplicaCount || slices.Contains(replicas, replica) {
				return fmt.Errorf("sites[%d]: replica %d is repeated or outside [0, %d)", index, replica, w.ReplicaCount)
			}
			replicas = append(replicas, replica)
		}
	}
	if w.Sites != nil && len(replicas) != w.ReplicaCount {
		return fmt.Errorf("sites hold %d replicas, expected all %d", len(replicas), w.ReplicaCount)
	}
	return w.validateNetwork()
}

func (w *Workload) validateNetwork() error {
	if w.Network == nil {
		return nil
	}
	for second := range w.Sites {
		for first := range second {
			field := "network.round_trip_ms." + w.Sites[first].Name + "-" + w.Sites[second].Name
			roundTripMs, isFound := w.findRoundTripMs(first, second)
			if !isFound {
				return fmt.Errorf("%s is required", field)
			}
			if err := checkRange(field, roundTripMs, 0, 2000); err != nil {
				return err
			}
		}
	}
	pairCount := len(w.Sites) * (len(w.Sites) - 1) / 2
	return getFirstError(
		checkRange("the length of network.round_trip_ms", len(w.Network.RoundTripMs), pairCount, pairCount),
		checkRange("network.loss_percent", w.Network.LossPercent, 0, 50),
		checkRange("network.company_mbit_per_second", w.Network.CompanyMbitPerSecond, 1, 100_000),
	)
}
