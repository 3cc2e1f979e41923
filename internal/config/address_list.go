package config

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"regexp"
	"slices"
	"strings"
)

// MaxAddressCount bounds the addresses in issuer_address, and also those in gateway_address.
const MaxAddressCount = 8

// AddressList holds the addresses of a company's issuers or gateways. In TOML it is a string or an array of strings.
type AddressList []string

// ParseAddressList decodes and checks HOST:PORT, or several of them separated by commas.
func ParseAddressList(text string) (AddressList, error) {
	list := SplitAddressList(text)
	return list, list.CheckAddresses()
}

// SplitAddressList is ParseAddressList without the checks.
func SplitAddressList(text string) AddressList {
	list := strings.Split(text, ",")
	for index, address := range list {
		list[index] = strings.TrimSpace(address)
	}
	return list
}

// String is the inverse of ParseAddressList.
func (l AddressList) String() string { return strings.Join(l, ",") }

// UnmarshalText decodes a TOML string. The library decodes an array by itself.
func (l *AddressList) UnmarshalText(text []byte) error {
	*l = SplitAddressList(string(text))
	return nil
}

// CheckAddresses requires 1 to MaxAddressCount distinct addresses of the form HOST:PORT.
func (l AddressList) CheckAddresses() error {
	if l.String() == "" {
		return errors.New("is required")
	}
	if len(l) > MaxAddressCount {
		return fmt.Errorf("got %d addresses, expected at most %d", len(l), MaxAddressCount)
	}
	for index, address := range l {
		if err := CheckAddress(address); err != nil {
			return err
		}
		if slices.Index(l, address) != index {
			return fmt.Errorf("%q is listed twice", address)
		}
	}
	return nil
}

var hostNamePattern = regexp.MustCompile(`^[A-Za-z0-9._-]{1,253}$`)

// CheckAdvertisedAddress is CheckAddress for an address that other machines dial. It refuses the forms that only a listener can use.
func CheckAdvertisedAddress(address string) error {
	if err := CheckAddress(address); err != nil {
		return err
	}
	host, port, _ := net.SplitHostPort(address) // CheckAddress has parsed it.
	isDialable := hostNamePattern.MatchString(host)
	if ip, err := netip.ParseAddr(host); err == nil {
		isDialable = !ip.Unmap().IsUnspecified() && !ip.IsMulticast() && ip.Zone() == ""
	}
	if !isDialable || strings.Trim(port, "0") == "" {
		return fmt.Errorf("got %q, expected the HOST:PORT at which other machines reach the server", address)
	}
	return nil
}
