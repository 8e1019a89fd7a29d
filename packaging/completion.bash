source <(tally completion)
